<?xml version="1.0" encoding="UTF-8"?>
<!-- Only resolves JRaft's class path for run.py. It needs protobuf 3 and Netty 4.1, so it cannot share ours. -->
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <groupId>dev.tallowpay.experiments</groupId>
  <artifactId>raft-vs-jraft</artifactId>
  <version>0</version>
  <dependencies>
    <dependency>
      <groupId>com.alipay.sofa</groupId>
      <artifactId>jraft-core</artifactId>
      <version>1.4.1</version>
    </dependency>
    <dependency>
      <groupId>org.hdrhistogram</groupId>
      <artifactId>HdrHistogram</artifactId>
      <version>2.2.2</version>
    </dependency>
  </dependencies>
</project>
