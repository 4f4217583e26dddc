# Buckets as they really behave

The bucket code had met only SeaweedFS and a stand-in. Reading S3's and Google's documents against it found four wrong assumptions. Nothing here was run against AWS or Google.

## Versioning

Each mark stores a witness, lists `newest/`, and deletes the last witness. With versioning a delete leaves a marker, and a listing passes over every marker under its prefix: 86,400 more each day. On MinIO the listing grew from 13 to 47 ms in 1,800 marks.

| Option | Verdict |
|---|---|
| Delete the last witness by name, and list nothing | It no longer sees that another archiver has outrun it, and would report a mark that a restore passes over. |
| List only the folder of the mark's thousand | It misses a newer witness in a later thousand, and an older one that a crash left at a boundary. |
| That, but only if this process's last witness is still there and the newest mark is in the same thousand | **Chosen.** It costs one more listing of `marks/`, which runs beside the other. |

The first mark of a process and of each thousand still lists everything, as do a restore and an audit. So the manual asks for a rule that expires markers. Without one, pruning frees nothing either.

## Throttling

minio-go tries ten times, at most a second apart, so 3 s of `SlowDown` ended a restore. Its `MaxRetries` cannot simply be raised: the pause is `200 ms << attempt`, which overflows after 35 tries.
So a request that ends in 429 or 503 is repeated around the library, for five minutes. Other errors are not, since a mistyped endpoint should fail soon. Listings are now fetched by whole pages, so that a page can be repeated.

## Credentials and regions

minio-go's chain drops each source's error and goes on unsigned. It also ignores a profile's `role_arn`, and a `credential_process` with no arguments. AWS's own `config` module now finds the credentials, which adds 5 MB to the program. Unsigned access has to be asked for.

The library follows a bucket to its region only if it was given none, and some stores need one. A setting for the region was the first idea. Following the region that a refusal names needs no setting.

## Deleting what is missing

Google answers 404 where S3 answers 204, which stopped a failed backup's clean-up. `NoSuchKey` is now a success.
