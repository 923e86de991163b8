# A copy between `Packages/` and `Assets/` kept its GUID

- **Found by** a model tester of 0.3.0.
- **Symptom.** One Unity project had two assets with one GUID.
- **Cause.** Only `/assets/` in a path identified a project.
- **Fix.** The nearest directory with `ProjectSettings` does, or else either name.
- **Cost.** None.
- **Test.** `a_copy_between_a_package_and_the_assets_of_its_project_gets_a_new_guid`.
