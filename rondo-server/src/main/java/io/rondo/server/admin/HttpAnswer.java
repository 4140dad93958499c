package io.rondo.server.admin;

import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.rondo.membership.state.AdminResult;
import io.rondo.server.format.Json;

/** The status and body of a response. */
record HttpAnswer(HttpResponseStatus status, String contentType, byte[] body) {
    static HttpAnswer ofJson(HttpResponseStatus status, Object value) {
        return new HttpAnswer(status, HttpHeaderValues.APPLICATION_JSON.toString(), Json.encodeLine(value));
    }

    static HttpAnswer ofRefusal(HttpResponseStatus status, String reason) {
        return ofJson(status, AdminResult.refuse(reason));
    }
}
