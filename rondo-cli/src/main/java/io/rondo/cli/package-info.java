/** The command line. */
package io.rondo.cli;
