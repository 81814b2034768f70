package com.worthwise.client.model;

import java.math.BigDecimal;
import java.util.List;

/**
 * The workspaces with the highest values of one measure, in descending order.
 *
 * @param partial true if a node did not report its part of the rates
 */
public record TopWorkspaces(List<Entry> workspaces, boolean partial) {
    /** {@code value} is a count of chunks, a number of cores, or a rate per second. */
    public record Entry(String workspaceId, BigDecimal value) {}
}
