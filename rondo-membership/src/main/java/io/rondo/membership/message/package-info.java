/** The messages between the memberships of two nodes, and their encoding. */
package io.rondo.membership.message;
