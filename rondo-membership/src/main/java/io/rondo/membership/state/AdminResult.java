package io.rondo.membership.state;

/**
 * The answer to an administrative request.
 *
 * @param message what was done, or the reason why not
 */
public record AdminResult(boolean isAccepted, String message) {
    public static AdminResult accept(String message) {
        return new AdminResult(true, message);
    }

    public static AdminResult refuse(String reason) {
        return new AdminResult(false, reason);
    }
}
