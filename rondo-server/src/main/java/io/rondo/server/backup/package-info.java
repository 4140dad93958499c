/** A node's part in a backup or a restore, which the command line drives. */
package io.rondo.server.backup;
