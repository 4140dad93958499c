/** {@code rondo shell}: a CQL prompt and script runner on the Apache Java driver, with CSV import and export. */
package io.rondo.cli.shell;
