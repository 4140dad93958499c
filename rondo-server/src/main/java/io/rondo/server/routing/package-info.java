/** Takes each request to the event loop that should coordinate it. */
package io.rondo.server.routing;
