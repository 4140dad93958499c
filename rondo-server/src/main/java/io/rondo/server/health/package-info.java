/** Decides how many client requests the node takes, from how it compares with the other replicas. */
package io.rondo.server.health;
