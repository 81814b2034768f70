<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>com.worthwise</groupId>
    <artifactId>worthwise</artifactId>
    <version>0.1.0</version>
  </parent>
  <artifactId>worthwise-vector</artifactId>
  <description>Vector store: pending set, embedding and candidate search</description>
  <dependencies>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-store</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-index</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-embedder</artifactId>
      <version>${project.version}</version>
    </dependency>
    <dependency>
      <groupId>com.worthwise</groupId>
      <artifactId>worthwise-simulator</artifactId>
      <version>${project.version}</version>
      <scope>test</scope>
    </dependency>
  </dependencies>
</project>
