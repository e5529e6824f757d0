/** What browsers need: CORS rules and POST form uploads. */
@NullMarked
package dev.tessera.s3.browser;

import org.jspecify.annotations.NullMarked;
