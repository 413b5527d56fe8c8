<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tallowpay</groupId>
    <artifactId>tallowpay</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tallowpay-policies</artifactId>
  <description>What the harness plugs into nodes: comparison policies and the work recorder.</description>

  <dependencies>
    <dependency>
      <groupId>dev.tallowpay</groupId>
      <artifactId>tallowpay-node</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
