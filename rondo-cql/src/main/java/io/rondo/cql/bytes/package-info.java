/** Cursors over plain byte arrays, which is what keys, rows and commands are at the protocol's interfaces. */
package io.rondo.cql.bytes;
