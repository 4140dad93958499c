package io.rondo.server.archive;

/**
 * The body of {@code GET /admin/archive/backlog}.
 *
 * @param oldestMicros the node has no interval of the log left to upload that starts at an earlier cluster time
 */
public record UploadBacklog(long oldestMicros) {
    static final UploadBacklog EMPTY = new UploadBacklog(Long.MAX_VALUE);
    static final UploadBacklog UNKNOWN = new UploadBacklog(0);

    public boolean isEmpty() {
        return equals(EMPTY);
    }
}
