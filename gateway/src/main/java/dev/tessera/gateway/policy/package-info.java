/** The policies of sessions and buckets: one parser, and one evaluation of their statements. */
@NullMarked
package dev.tessera.gateway.policy;

import org.jspecify.annotations.NullMarked;
