package io.rondo.storage.journal;

import java.io.IOException;
import java.util.List;

/** The files of one journal. */
public interface JournalDirectory {
    List<String> listFiles() throws IOException;

    /** Creates a file of {@code sizeBytes} zero bytes. The file and its contents are durable on return. */
    JournalFile createFile(String name, int sizeBytes) throws IOException;

    JournalFile openFile(String name) throws IOException;

    /** Deletes a file. A crash may undo the deletion. */
    void deleteFile(String name) throws IOException;

    byte[] readFile(String name) throws IOException;

    /** Creates or replaces a file atomically. The new contents are durable on return. */
    void replaceFile(String name, byte[] contents) throws IOException;
}
