/** Judges a recorded history against each promise. No checker does I/O or searches over orders. */
package io.rondo.verify.check;
