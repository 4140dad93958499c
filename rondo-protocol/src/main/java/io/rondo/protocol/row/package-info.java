/** The data model below CQL: an ordered map of byte strings whose keys start with a token. */
package io.rondo.protocol.row;
