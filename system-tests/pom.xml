<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.worthwise</groupId>
    <artifactId>worthwise</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>worthwise-system-tests</artifactId>
  <description>Tests of the whole cluster, as processes and in simulation</description>
  <dependencies>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-cli</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-simulator</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.tngtech.archunit</groupId>
      <artifactId>archunit</artifactId>
      <scope>test</scope>
    </dependency>
    <dependency>
      <groupId>com.networknt</groupId>
      <artifactId>json-schema-validator</artifactId>
      <version>2.0.8</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
