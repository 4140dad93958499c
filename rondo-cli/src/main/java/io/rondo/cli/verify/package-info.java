/** The {@code verify} command. */
package io.rondo.cli.verify;
