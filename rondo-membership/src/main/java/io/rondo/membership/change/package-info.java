/** Founding a cluster, changes to its directory, and the range moves that follow from them. */
package io.rondo.membership.change;
