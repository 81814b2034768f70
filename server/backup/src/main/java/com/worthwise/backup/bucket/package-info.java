/**
 * The names and the format of a backup's objects. No object is ever replaced.
 *
 * <pre>
 * manifests/SEQUENCE      BackupManifest. The name inverts the sequence, so that a listing starts with the newest
 * witness/SEQUENCE        WitnessRecord, named in the same way
 * data/SEQUENCE-OBJECT_ID DataObject, ObjectIndex, ApiKeyList or WorkspaceLimitsList; empty for a probe or the acknowledgment of a claim
 * </pre>
 *
 * Numbers are hexadecimal, and a slash precedes the last two digits of a sequence, which keeps directories small. A reader
 * that follows the backup continuously needs only the objects whose {@code through_version} is above its own version.
 */
@NullMarked
package com.worthwise.backup.bucket;

import org.jspecify.annotations.NullMarked;
