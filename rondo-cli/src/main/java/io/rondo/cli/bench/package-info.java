/** The {@code bench} command. */
@NullMarked
package io.rondo.cli.bench;

import org.jspecify.annotations.NullMarked;
