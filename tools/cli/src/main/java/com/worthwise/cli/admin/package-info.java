/**
 * The commands that inspect and operate a running cluster: its status, operations, API keys, limits, backup, restores
 * and upgrades. They call the administration API of a gateway, and so need an administrator's key.
 */
package com.worthwise.cli.admin;
