/** Reusable working memory for keys, rows, commands and results. */
package io.rondo.cql.bytes;
