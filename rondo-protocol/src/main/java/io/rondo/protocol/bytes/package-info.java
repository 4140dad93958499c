/** The binary encoding that messages and journal records share. */
package io.rondo.protocol.bytes;
