package io.rondo.archive.store;

import java.io.IOException;

/** The store lists the object, but has moved it to a storage class from which it cannot be read, such as Glacier. */
public final class OfflineObjectException extends IOException {
    OfflineObjectException(String location) {
        super(location + " is in an offline storage class");
    }
}
