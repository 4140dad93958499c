/** Computes the rows of a range at one point from a copy of its rows and the outcomes that follow it. */
package io.rondo.archive.restore;
