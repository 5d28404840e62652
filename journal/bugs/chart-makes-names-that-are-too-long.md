# The chart made names that Kubernetes refuses

An independent tester, a model, found it with four host names of 65 characters. A name that is too long is now cut, and ends with a hash of the whole. Names that fitted are as they were, so no running object is renamed. `TestLongNamesFitKubernetesAndStayApart` shows it.
