/** The assignment of ranges to nodes, and its presentation to drivers. */
package io.rondo.membership.ring;
