<?xml version="1.0" encoding="UTF-8"?>
<project xmlns="http://maven.apache.org/POM/4.0.0">
  <modelVersion>4.0.0</modelVersion>
  <parent>
    <groupId>io.rondo</groupId>
    <artifactId>rondo</artifactId>
    <version>0.8.0-dev</version>
  </parent>

  <artifactId>rondo-testing</artifactId>
  <description>Code that the tests of all modules share.</description>

  <properties>
    <maven.compiler.release>17</maven.compiler.release>
  </properties>
</project>
