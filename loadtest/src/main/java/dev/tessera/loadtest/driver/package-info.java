/** When requests are sent, and how they are measured. */
@NullMarked
package dev.tessera.loadtest.driver;

import org.jspecify.annotations.NullMarked;
