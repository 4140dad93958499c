/** A cluster's certificates and TLS. */
package io.rondo.server.security;
