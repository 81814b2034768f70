/** The web console: static files that call the HTTP API with a key that the user enters. */
@NullMarked
package com.worthwise.gateway.console;

import org.jspecify.annotations.NullMarked;
