// SPDX-License-Identifier: MIT
pragma solidity ^0.8.28;

import { SCRATCH_END, SCRATCH_START, compressBlock, swapBytes } from "./Blake3Compression.sol";

/// @notice Consecutive whole chunks that a message lacks. It has a later chunk.
struct OmittedChunks {
    uint256 firstIndex;
    /// 32 bytes for each chunk.
    bytes chainingValues;
}

/// @notice The nodes of a BLAKE3 tree. Call `reserveScratch` first, once in each external call.
library Blake3 {
    uint256 internal constant CHUNK_BYTES = 1024;
    uint256 internal constant CHUNK_START = 1;
    uint256 internal constant CHUNK_END = 2;
    uint256 internal constant PARENT = 4;
    uint256 internal constant ROOT = 8;
    uint256 internal constant KEYED_HASH = 16;

    uint256 private constant BLOCK_BYTES = 64;
    bytes32 private constant IV =
        0x67e6096a85ae67bb72f36e3c3af54fa57f520e518c68059babd9831f19cde05b;

    /// Allocates and zeroes the memory that the compression function uses at fixed addresses.
    function reserveScratch() internal pure {
        (uint256 start, uint256 end) = (SCRATCH_START, SCRATCH_END);
        uint256 freeAddress;
        assembly {
            freeAddress := mload(0x40)
            mstore(0x40, end)
            calldatacopy(start, calldatasize(), sub(end, start))
        }
        assert(freeAddress <= start);
    }

    /// The unkeyed hash of at most one chunk.
    function hashMessage(bytes memory message) internal pure returns (bytes32) {
        assert(message.length <= CHUNK_BYTES);
        return hashChunk(IV, message, 0, ROOT);
    }

    /// The unkeyed hash of any number of chunks: those of `message`, with `omitted` among them.
    function hashLongMessage(
        bytes memory message,
        OmittedChunks memory omitted
    ) internal pure returns (bytes32) {
        unchecked {
            uint256 length = message.length + (CHUNK_BYTES / 32) * omitted.chainingValues.length;
            return hashSubtree(message, omitted, 0, length, ROOT);
        }
    }

    /// The chaining value of `chunk`, or its hash. `flags` may have `KEYED_HASH` and `ROOT`.
    /// `chunkIndex` is below 2^32.
    function hashChunk(
        bytes32 key,
        bytes memory chunk,
        uint256 chunkIndex,
        uint256 flags
    ) internal pure returns (bytes32) {
        unchecked {
            (uint256 low, uint256 high) = unpackLanes(key);
            uint256 blockFlags = CHUNK_START | (flags & KEYED_HASH);
            uint256 start = 0;
            for (; chunk.length - start > BLOCK_BYTES; start += BLOCK_BYTES) {
                (low, high) = compressBlock(
                    low,
                    high,
                    chunkIndex | (BLOCK_BYTES << 128) | (blockFlags << 192),
                    loadWord(chunk, start),
                    loadWord(chunk, start + 32)
                );
                blockFlags &= KEYED_HASH;
            }
            blockFlags |= flags | CHUNK_END;
            (low, high) = compressBlock(
                low,
                high,
                chunkIndex | ((chunk.length - start) << 128) | (blockFlags << 192),
                loadPaddedWord(chunk, start),
                loadPaddedWord(chunk, start + 32)
            );
            return packLanes(low, high);
        }
    }

    /// Compresses the one block `left || right` in keyed mode, with counter 0.
    function hashPair(
        bytes32 key,
        bytes32 left,
        bytes32 right,
        uint256 flags
    ) internal pure returns (bytes32) {
        return compressPair(key, left, right, flags | KEYED_HASH);
    }

    /// The largest power of two below `width`, which exceeds the power of two `minWidth`.
    function computeLeftWidth(uint256 width, uint256 minWidth) internal pure returns (uint256) {
        while (minWidth << 1 < width) minWidth <<= 1;
        return minWidth;
    }

    function hashSubtree(
        bytes memory message,
        OmittedChunks memory omitted,
        uint256 start,
        uint256 end,
        uint256 rootFlag
    ) private pure returns (bytes32) {
        unchecked {
            if (end - start <= CHUNK_BYTES) {
                uint256 index = start / CHUNK_BYTES;
                if (index >= omitted.firstIndex) {
                    bytes memory values = omitted.chainingValues;
                    uint256 offset = 32 * (index - omitted.firstIndex);
                    if (offset < values.length) return loadWord(values, offset);
                    start -= (CHUNK_BYTES / 32) * values.length;
                }
                bytes memory chunk = new bytes(end - CHUNK_BYTES * index);
                assembly {
                    mcopy(add(chunk, 32), add(add(message, 32), start), mload(chunk))
                }
                return hashChunk(IV, chunk, index, rootFlag);
            }
            uint256 middle = start + computeLeftWidth(end - start, CHUNK_BYTES);
            bytes32 left = hashSubtree(message, omitted, start, middle, 0);
            bytes32 right = hashSubtree(message, omitted, middle, end, 0);
            return compressPair(IV, left, right, PARENT | rootFlag);
        }
    }

    function compressPair(
        bytes32 key,
        bytes32 left,
        bytes32 right,
        uint256 flags
    ) private pure returns (bytes32) {
        (uint256 low, uint256 high) = unpackLanes(key);
        uint256 parameters = (BLOCK_BYTES << 128) | (flags << 192);
        (low, high) = compressBlock(low, high, parameters, left, right);
        return packLanes(low, high);
    }

    function loadWord(bytes memory data, uint256 start) private pure returns (bytes32 word) {
        assembly {
            word := mload(add(add(data, 32), start))
        }
    }

    /// Like `loadWord`, with zeros in place of what follows `data`.
    function loadPaddedWord(bytes memory data, uint256 start) private pure returns (bytes32) {
        if (start >= data.length) return 0;
        unchecked {
            return loadWord(data, start) & ~(~bytes32(0) >> (8 * (data.length - start)));
        }
    }

    /// Splits eight little-endian words into two rows of the compression function's state.
    function unpackLanes(bytes32 value) private pure returns (uint256 low, uint256 high) {
        uint256 words = swapBytes(uint256(value));
        return (spreadWords(words >> 128), spreadWords(uint128(words)));
    }

    function packLanes(uint256 low, uint256 high) private pure returns (bytes32) {
        return bytes32(swapBytes((gatherWords(low) << 128) | gatherWords(high)));
    }

    function spreadWords(uint256 words) private pure returns (uint256) {
        return
            (words >> 96) |
            (words & (0xffffffff << 64)) |
            ((words & (0xffffffff << 32)) << 96) |
            ((words & 0xffffffff) << 192);
    }

    function gatherWords(uint256 lanes) private pure returns (uint256) {
        return
            ((lanes & 0xffffffff) << 96) |
            (lanes & (0xffffffff << 64)) |
            ((lanes >> 96) & (0xffffffff << 32)) |
            (lanes >> 192);
    }
}
