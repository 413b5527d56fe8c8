/** The cluster's own tokens. A signature is checked before anything else is parsed. */
package dev.tallowpay.gateway.auth;
