/** Commands that inspect and operate a running cluster. */
package com.worthwise.cli.admin;
