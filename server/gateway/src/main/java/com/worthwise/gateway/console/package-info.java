/**
 * The web console. {@link ConsoleFiles} serves its static files from the class path. They contain no data and need no
 * API key: the browser calls the HTTP API with a key that the user enters, so the console can do nothing that this key
 * cannot.
 */
@NullMarked
package com.worthwise.gateway.console;

import org.jspecify.annotations.NullMarked;
