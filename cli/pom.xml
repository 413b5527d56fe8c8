<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tallowpay</groupId>
    <artifactId>tallowpay</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tallowpay-cli</artifactId>
  <description>The tallowpay command.</description>

  <dependencies>
    <dependency>
      <groupId>dev.tallowpay</groupId>
      <artifactId>tallowpay-harness</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>info.picocli</groupId>
      <artifactId>picocli</artifactId>
    </dependency>
  </dependencies>
</project>
