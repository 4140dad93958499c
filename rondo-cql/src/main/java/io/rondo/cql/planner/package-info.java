/** The entry point for planning the statements that read and write rows. */
package io.rondo.cql.planner;
