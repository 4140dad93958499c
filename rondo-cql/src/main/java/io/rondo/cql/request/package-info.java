/** Turns native-protocol requests into responses. */
package io.rondo.cql.request;
