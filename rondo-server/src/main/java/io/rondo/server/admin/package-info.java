/** The HTTP interface: metrics, health and administrative operations. */
package io.rondo.server.admin;
