/** Request IDs, hedging and timeout resolution over the Apache Java driver. */
package io.rondo.client;
