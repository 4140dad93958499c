package io.rondo.cql.syntax;

/** A statement and the number of its bind markers. */
public record ParsedStatement(Statement statement, int markerCount) {}
