package io.rondo.client;

import com.datastax.oss.driver.api.core.cql.Statement;

/**
 * A statement with its transaction ID. It takes effect at most once, however often it is sent.
 *
 * @param id from {@link RondoClient#newWrite}, or stored earlier with the same statement and values
 * @param statement a write, batch or transaction without a {@code USING REQUEST_ID} clause
 */
public record Write(TransactionId id, Statement<?> statement) {}
