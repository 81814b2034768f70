/**
 * Decides which workspaces' requests a gateway runs.
 *
 * <p>{@link com.worthwise.gateway.admission.WorkspaceLimiter} enforces the configured limits. It never refuses a delete or a patch
 * of readers. {@link com.worthwise.gateway.admission.UsageRecorder} charges each request to its workspace.
 * {@link com.worthwise.gateway.admission.FloodGate} needs no configuration, and limits a workspace only while it delays others.
 */
@NullMarked
package com.worthwise.gateway.admission;

import org.jspecify.annotations.NullMarked;
