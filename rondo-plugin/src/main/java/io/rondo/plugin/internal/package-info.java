/** Classes that the plug-in shares with rondo-client. Applications must not depend on them. */
package io.rondo.plugin.internal;
