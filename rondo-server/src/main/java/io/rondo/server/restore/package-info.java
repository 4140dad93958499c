/** A node's part in a restore from an archive: it reads ranges from the store, and writes their rows. */
package io.rondo.server.restore;
