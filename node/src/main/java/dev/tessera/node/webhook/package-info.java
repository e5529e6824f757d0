/** The HTTP requests with which a storage node delivers events. */
@NullMarked
package dev.tessera.node.webhook;

import org.jspecify.annotations.NullMarked;
