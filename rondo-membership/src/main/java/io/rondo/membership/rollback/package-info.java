/** The proof that a starting node's disk is not an older copy, and the evidence that its peers keep for it. */
package io.rondo.membership.rollback;
