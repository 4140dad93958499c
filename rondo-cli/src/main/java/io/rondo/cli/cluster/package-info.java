/** {@code rondo cluster}: node processes on one Linux machine, with fault injection. */
package io.rondo.cli.cluster;
