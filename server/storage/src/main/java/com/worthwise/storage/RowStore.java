package com.worthwise.storage;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Opens the databases that hold the rows. A row of a table with large values holds a reference to a blob file. */
public interface RowStore {
    /**
     * Opens or creates a database in the existing directory {@code path}. Each flush, also an automatic one, runs {@code
     * flushHook} after it has selected its rows and before they become durable. If the hook throws, they never do.
     */
    Database openRows(String path, List<Table> tables, @Nullable Runnable flushHook);

    /** Opens a database for reading only, even if some of its files are damaged. */
    Database openDamagedRows(String path, List<Table> tables);
}
