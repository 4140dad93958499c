/** {@code rondo admin}: operates any cluster through the HTTP port of one of its nodes. */
package io.rondo.cli.admin;
