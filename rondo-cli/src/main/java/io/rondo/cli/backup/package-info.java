/** Takes and restores backups, and defines their files. */
package io.rondo.cli.backup;
