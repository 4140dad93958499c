/** The configuration of a node, from a YAML file and flags. */
package io.rondo.server.config;
