package com.worthwise.log;

import com.worthwise.log.evaluation.AppliedRows;
import com.worthwise.log.evaluation.OutcomeSalvage;
import com.worthwise.log.evaluation.RuleSet;
import com.worthwise.log.evaluation.WriteTransaction;
import com.worthwise.log.legacy.LegacyWrites;
import com.worthwise.log.message.LogCommand;
import com.worthwise.log.message.PositionRow;
import com.worthwise.log.state.PartitionState;

/** Selects how a committed command without a partition change is applied. */
final class WriteCommands {
    private WriteCommands() {}

    /** Applies {@code command}. Returns false if its outcomes were evaluated against another state, and so changed no row. */
    static boolean applyCommand(PartitionState state, long index, LogCommand command) {
        if (command.getOperationsCount() > 0) {
            new LegacyWrites(state, index, command).applyOperations();
            return true;
        }
        if (!command.hasOutcomes()) {
            state.applyTick(index, command);
            return true;
        }
        PositionRow position = state.advancePosition(index, command).build();
        if (!command.getSalvaged()) {
            return state.applyOutcomes(command.getOutcomes(), position);
        }
        WriteTransaction transaction = new WriteTransaction(
                new AppliedRows(state),
                RuleSet.CURRENT,
                state.getApplied().partition().getRange(),
                position.getAppliedVersion(),
                position.getLogTimeMillis());
        OutcomeSalvage.addOutcomes(command.getOutcomes(), transaction);
        return state.applyOutcomes(transaction.createOutcomes().build(), position);
    }
}
