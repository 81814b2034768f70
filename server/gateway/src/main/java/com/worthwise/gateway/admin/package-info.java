/** The administration API, which forwards to the controller. */
package com.worthwise.gateway.admin;
