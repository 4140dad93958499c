/** The connections to the sources of migrations. */
package io.rondo.server.migration;
