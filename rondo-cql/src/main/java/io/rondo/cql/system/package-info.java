/** The system tables through which drivers learn the ring and the schema. */
package io.rondo.cql.system;
