# Old reads failed for as long as the archive moved

An independent tester, a model, changed `archive` with both places sound. Each block that was not copied yet was `UNAVAILABLE`.

Reads asked only the new place. They now try the former ones too. The copy also made a new S3 client for each object, and gave up at a former place that did not answer though
another had the object. `TestABlockThatIsYetToMoveIsReadFromTheFormerPlace` shows it.
