/** The change feed of the tables with {@code cdc = true}. Start at {@link io.rondo.feed.ChangeFeed}. */
package io.rondo.feed;
