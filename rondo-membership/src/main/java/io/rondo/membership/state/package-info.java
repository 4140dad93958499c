/** The node directory and the placement of ranges, as stored in the cluster register. */
package io.rondo.membership.state;
