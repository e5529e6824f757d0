/** Headers and documents that describe an object or a condition on it. */
@NullMarked
package dev.tessera.gateway.operation.attribute;

import org.jspecify.annotations.NullMarked;
