"""The stored form of the log archive's objects."""

from hearthline.pool.log_archive import ObjectCipher, ObjectName

ZLIB_OBJECT = (
    "01572140cd2f3ee6a4ef67a1c7739c8e4cde1a7022bac509571c7783d2cbbcc4915f3f53d32d9aa35918dd67"
)


def test_objects_of_both_formats_are_read():
    cipher, name = ObjectCipher(bytes(32)), ObjectName("state")
    for data in (bytes.fromhex(ZLIB_OBJECT), cipher.encrypt_object(name, b"content")):
        assert cipher.decrypt_object(name, data) == b"content"
