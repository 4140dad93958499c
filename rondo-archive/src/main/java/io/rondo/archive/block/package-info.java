/** The compression, checksum and encryption of the blocks of an archived object. */
package io.rondo.archive.block;
