/**
 * The CQL parser and its syntax tree. Identifiers in the tree are normalized: unquoted ones are in lower case, and
 * quoted ones have lost their quotes. The grammar accepts any expression in any position; planning decides what is valid.
 */
package io.rondo.cql.syntax;
