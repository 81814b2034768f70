/**
 * The administration API under {@code /v1/admin}. {@link ClusterApi}, {@link KeyApi}, {@link TenantApi} and
 * {@link BackupApi} each decode the requests of one topic, and {@link ControllerCalls} forwards them to the
 * controller's leader.
 *
 * <p>The gateway stores nothing itself. A change of an API key is stored by the controller first, and confirmed only
 * once {@link KeyDistributor} has sent it to every gateway.
 */
package com.worthwise.gateway.admin;
