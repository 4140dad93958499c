/** The binary encoding that messages, journal records, commands and rows share. */
package io.rondo.protocol.bytes;
