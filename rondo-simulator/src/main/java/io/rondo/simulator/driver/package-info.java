/** Models of the stock Cassandra drivers. They share no knowledge with the server, which they reach only through frames. */
package io.rondo.simulator.driver;
