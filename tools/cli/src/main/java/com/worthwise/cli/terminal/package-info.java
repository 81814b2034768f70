/** What the commands share: connection options, and output that cannot control the user's terminal. */
package com.worthwise.cli.terminal;
