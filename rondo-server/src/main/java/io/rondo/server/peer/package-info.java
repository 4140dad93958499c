/** The connections between nodes: engine messages between event loops, and control messages for membership. */
package io.rondo.server.peer;
