package com.worthwise.consensus;

import com.worthwise.runtime.disk.Database;
import com.worthwise.runtime.disk.Table;
import com.worthwise.runtime.format.RowFormat;
import java.util.List;

/** Creates the state machines of one kind of group. */
public interface StateMachineFactory<S extends StateMachine> {
    /** Returns the format of the rows, with its migrations. */
    RowFormat getRowFormat();

    /** Returns the tables of each replica's database. */
    List<Table> getTables();

    /**
     * Loads a state machine, on the event loop of {@code group}. {@code database} can be empty, consistent, or hold an
     * unfinished copy.
     */
    S createStateMachine(RaftGroup group, Database database);
}
