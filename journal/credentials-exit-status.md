# A missing credentials file gave exit status 1

A model that tested the operator's tools found it. The manual promises status 2 for a mistake in the settings, but the failure to read the file was
reported like any I/O error. It is now a usage error that names the setting. The test is `SettingsTest`, which had asserted status 1.
