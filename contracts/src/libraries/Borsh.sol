// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import { ICertdaVerifier } from "../ICertdaVerifier.sol";

/// @notice Bounds-checked reads of certda's binary encoding, whose integers are little-endian.
library Borsh {
    function readSlice(
        bytes calldata input,
        uint256 start,
        uint256 length
    ) internal pure returns (bytes calldata slice) {
        require(start + length <= input.length, ICertdaVerifier.Truncated());
        assembly {
            slice.offset := add(input.offset, start)
            slice.length := length
        }
    }

    /// The `length` bytes at `start`, at most 32, followed by zeros.
    function readBytes(
        bytes calldata input,
        uint256 start,
        uint256 length
    ) internal pure returns (bytes32 value) {
        bytes calldata slice = readSlice(input, start, length);
        assembly {
            value := and(calldataload(slice.offset), not(shr(shl(3, length), not(0))))
        }
    }

    /// An unsigned integer of `length` bytes, at most 8.
    function readInteger(
        bytes calldata input,
        uint256 start,
        uint256 length
    ) internal pure returns (uint64) {
        return reverseBytes(uint64(bytes8(readBytes(input, start, length))));
    }

    function encodeU16(uint256 value) internal pure returns (bytes2) {
        return bytes2(uint16((value << 8) | (value >> 8)));
    }

    function encodeU64(uint64 value) internal pure returns (bytes8) {
        return bytes8(reverseBytes(value));
    }

    function reverseBytes(uint256 value) private pure returns (uint64) {
        value = ((value >> 8) & 0x00ff00ff00ff00ff) | ((value & 0x00ff00ff00ff00ff) << 8);
        value = ((value >> 16) & 0x0000ffff0000ffff) | ((value & 0x0000ffff0000ffff) << 16);
        return uint64((value >> 32) | (value << 32));
    }
}
