/** Exactly-once writes for the Apache Java driver. Start with {@link io.rondo.plugin.ExactlyOnceSession#wrap}. */
package io.rondo.plugin;
