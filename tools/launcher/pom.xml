<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.worthwise</groupId>
    <artifactId>worthwise</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>worthwise-launcher</artifactId>
  <description>Starts and stops a cluster of local processes</description>
  <dependencies>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-client</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-runtime</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
  <build>
    <resources>
      <resource>
        <directory>../../bin</directory>
        <targetPath>com/worthwise/launcher</targetPath>
        <includes>
          <include>node-jvm.options</include>
        </includes>
      </resource>
    </resources>
  </build>
</project>
