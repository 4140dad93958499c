/** The spread of register versions and node liveness over a sparse overlay. */
package io.rondo.membership.gossip;
