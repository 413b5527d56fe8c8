<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>dev.tallowpay</groupId>
    <artifactId>tallowpay</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>tallowpay-overload</artifactId>
  <description>Deadlines, adaptive limits, stall detection, retry budgets and appointments.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
