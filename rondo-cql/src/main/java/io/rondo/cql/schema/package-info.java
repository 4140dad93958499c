/** The immutable schema and its stored form. */
package io.rondo.cql.schema;
