<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.worthwise</groupId>
    <artifactId>worthwise</artifactId>
    <version>0.1.0</version>
    <relativePath>../../pom.xml</relativePath>
  </parent>
  <artifactId>worthwise-node</artifactId>
  <description>Composition root that runs the roles of one node</description>
  <dependencies>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-log</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-control</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-vector</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-gateway</artifactId>
      <version>${project.version}</version>
    </dependency>
  </dependencies>
</project>
