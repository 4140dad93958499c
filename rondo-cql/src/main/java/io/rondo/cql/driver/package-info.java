/** All that the server knows about the behavior of drivers. */
package io.rondo.cql.driver;
