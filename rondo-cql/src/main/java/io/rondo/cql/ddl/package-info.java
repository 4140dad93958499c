/** Schema changes, as functions from one schema to the next. */
package io.rondo.cql.ddl;
