/** The threads, addresses and TLS contexts that RPC and HTTP share. */
package com.worthwise.runtime.network;
