/** History recorder, checkers and fault scenarios for real processes. */
package io.rondo.verify;
