/** The objects of an archive: their names and their bytes. {@code docs/archive.md} describes them. */
package io.rondo.archive.format;
